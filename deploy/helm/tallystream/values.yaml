# The text of the cluster.conf that `tally cluster init` wrote:
#   --set-file configuration=production/cluster.conf
configuration: ""

# Built from deploy/Dockerfile.
image: tallystream:0.5.0

# One volume for each host, which its nodes share.
storage:
  size: 100Gi
  # Empty selects the default class.
  className: ""

# The resources of one node, by role. Its heap follows from the memory limit.
resources:
  coordinator:
    requests: { cpu: "1" }
    limits: { memory: 2Gi }
  ledger:
    requests: { cpu: "1" }
    limits: { memory: 4Gi }
  worker:
    requests: { cpu: "2" }
    limits: { memory: 8Gi }

# Each host is a failure domain, so no two pods may share a value of this label.
topologyKey: kubernetes.io/hostname

nodeSelector: {}
tolerations: []
imagePullSecrets: []

# For every node, as for an archive's credentials, a job's JAR files or a database's password file.
env: []
extraVolumes: []
extraVolumeMounts: []
