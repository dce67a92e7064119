# Modules in groups, and five modules from `cluster`

The modules are grouped by layer, and `cluster` is five modules without a package cycle. No behaviour changed.

## The problem

The root had 21 modules, 19 of them as sibling directories, and nothing showed which were roles, libraries or test tools. `cluster` had 13,572 lines, five unrelated jobs and seven pairs
of packages that imported each other. Three of its classes, 547 lines, were billing rules.

## Directories

| Option | Top-level directories with modules | Decision |
|---|---|---|
| Stay flat, and add the five new modules | 25 | Rejected: the listing shows no layers. |
| Put every module in a group | about 7 | Rejected: it hides `api` and `client`, and breaks the documented `mvn -pl engine -am install` and `benchmarks/workloads` paths. |
| Group only the modules that users do not name | 11 | Chosen. |

## Splitting `cluster`

The modules form a chain: `config`, `job-runtime`, `server`, `admin`, `recovery`. The packages keep the prefix `io.tallystream.cluster`, so the node's main class and the JIT
compiler directives are unchanged. These moves removed the cycles:

| Cycle | Move |
|---|---|
| `config` and `security` | `CredentialStore` went to `config`. |
| `node` and the routes and monitors that it assembles | `NodeContext` went to `context`, and every route to `routes`. |
| The root package and the others | `Json`, `ChildJvm` and `JvmDefaults` went to `process`, and the clients to `admin`. |
| Local clusters and their credentials | The name `cluster.conf` went to `ClusterConfig`. |

The cost is that about 50 package-private classes and members became public. `admin` still depends on `server`, for the routes' paths and for `NodeMain`, which it launches. `config` depends on
the roles, because it lists their settings.

The billing classes could not join the jobs' module: they call `JobClient`, whose module depends on the jobs. Interfaces for the client, the table reader and the upload would have had one
implementation each. They are a second module instead, `metering/admin`, and the jobs still depend only on `api`. Two checks that name `PeriodTotalsJob` remain in `CommandValidator`, because
moving them needs a new method in the public job API.

Only `bench`, `feed` and `demo` used the benchmarks, and `ArchitectureTest` now keeps it so. The benchmarks' JAR is still on the classpath of every command, because picocli inspects all subcommands. Nodes do not have it.

## Checks

`bin/simulate --count 8 --hashes` printed the same eight hashes before and after the grouping, and before and after the split. The simulator does not load `cluster`, so the split's evidence is that
module's 216 unit tests and the integration tests.

`JobClientTest.renewsALoadDuringALongScanOfTheLedger` moved unchanged to `CycleDayUploadTest`. The rules of `ArchitectureTest` for `metering` cover the same classes as before, and exempt `metering.admin`.
