# Required: an image built from the repository's Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# Required: s3://BUCKET[/PREFIX].
store: ""
# An S3-compatible endpoint, or empty for Amazon S3.
endpoint: ""
# For every container, such as AWS_REGION, HTTPS_PROXY or a Secret with access keys.
env: []
envFrom: []

# A Secret with tls.crt, tls.key (PKCS#8) and ca.crt, or empty for plain TCP. The certificate must name
# *.RELEASE-peers.NAMESPACE.svc and the host names that clients use.
tlsSecret: ""

reader:
  # Required: a Secret whose key "tokens" has one read token a line.
  tokenSecret: ""
  # Values of the node label topology.kubernetes.io/zone. Each zone gets its own StatefulSet.
  zones: []
  # In each zone, or in total without zones.
  replicas: 3
  port: 7400
  # Sizes are whole numbers of Mi or Gi. The container's limit is the sum of these two.
  memoryLimit: 4Gi
  socketBufferMemory: 256Mi
  # A request only: throttling by a CPU limit would add its pauses to the checks' latency.
  cpu: 2
  disk:
    # The size of the disk tier, which is recommended wherever nodes have an SSD, or empty for none.
    limit: ""
    # Without a class the tier is an emptyDir, which is lost with its pod.
    storageClassName: ""
  # The time between SIGTERM and SIGKILL.
  drainSeconds: 60
  # The disruption budget of the whole fleet.
  maxUnavailable: 1
  extraArgs: []
  serviceAccountAnnotations: {}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

writer:
  # Required unless replicas is 0: a Secret whose key "tokens" has one publishing token a line.
  tokenSecret: ""
  replicas: 2
  port: 7399
  # The container's limit: 3 GiB of heap, 1,500 MiB of direct memory and the JVM's own.
  memory: 5Gi
  cpu: 2
  drainSeconds: 30
  maxUnavailable: 1
  extraArgs: []
  serviceAccountAnnotations: {}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
