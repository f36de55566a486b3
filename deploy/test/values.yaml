image: roost:test
store: s3://roost/chart
tlsSecret: tls
env:
  - {name: AWS_ACCESS_KEY_ID, value: test}
  - {name: AWS_SECRET_ACCESS_KEY, value: test}
  - {name: AWS_EC2_METADATA_DISABLED, value: "true"}
reader:
  tokenSecret: read
  zones: [a, b, c]
  replicas: 1
  memoryLimit: 512Mi
  disk: {limit: 256Mi}
writer:
  tokenSecret: publish
  replicas: 1
