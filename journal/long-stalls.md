# Long stalls after a restart of all nodes

A replay that exceeded the replay window mapped each later batch many times, once for every group of partitions that became ready; the leader now waits and maps it once.
