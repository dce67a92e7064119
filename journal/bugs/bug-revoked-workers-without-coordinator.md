# Revoked workers that reach no coordinator acknowledge records

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** Two workers missed their revocation, resumed while the coordinator was down, and answered 200. Their records are billed only if they get new credentials.

**Cause.** A worker [learns of its revocation](bug-revoked-worker-acknowledges.md) only from the list or a coordinator.

**Why it is open.** Such a worker cannot tell its revocation from an outage of the coordinators, during which input must continue. A lease would end that promise. Asking the other workers would cover this script but no partition, and was not built.

**Test.** `known-bugs/revoked_workers_acknowledge_without_coordinator.py` is expected to fail, and passes with `--control`.
