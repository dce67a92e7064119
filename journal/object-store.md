# The object store

An archive needs one primitive from its storage: create an object unless its key exists. The creation of a batch's manifest then
fences a former cluster. `archive/object-store` provides it for a directory and for S3. No node uses the module yet.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a create returns | Whether the object now has the caller's bytes | "Created" or "exists". The AWS SDK retries after a lost response, and the retry gets 412 for the caller's own write, so every caller would have to read back. |
| Atomic creation in a directory | A synced temporary file, then a hard link | A rename, which replaces the target; `CREATE_NEW`, which exposes a partial file after a crash. |
| An unmounted file system | Each "absent" answer checks that `.temporary` exists | Trusting `NoSuchFileException`. An empty mount point would pass for an empty archive. |
| A server that ignores `If-None-Match` | `prepareStore` writes a probe twice, and refuses the server | A list of known servers. |
| Endpoint, region and credentials | The SDK's standard settings | Parameters in the URL, which would put secrets into the metadata log. |

These were argued, not timed.

## What the real server showed

The contract test runs against a directory and against SeaweedFS 4.18 from conda-forge.

- With the SDK's default chunked encoding, the server logged `payload checksum does not match` for three uploads. Chunked encoding is now off.
- The first race test ran 50 keys one after another, with 8 writers each, and had reached key 26 when it was stopped after 4 minutes. It looked like a hang
  of the client. The server's log showed that each loser of a key's lock retries about once a second. The test now races all 50 keys at once, and the whole class takes 42 s
  on a busy machine. Exactly one writer won each key. A contended manifest can therefore take seconds on this server.
- The server's first write waits about 13 s for its volume servers.
- It creates a missing bucket on a write by an administrator, so the test uses a credential without that right.
