# `cluster status` reported no leader while billing continued

An independent, model-run test of the operator's tools found it. With an expired certificate on the leader, the status said "Leader: none". With two expired, it asked to start nodes that were running.

It took a failed query for a stopped node. It now prints "unknown", says whom the other coordinators follow, asks to start only nodes that refuse the connection and have no process,
and names an expired certificate with its renewal. The alarms stay unknown until the leader can be queried. `LeaderDiagnosisTest` covers the notes.
