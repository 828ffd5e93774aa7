# Build it from deploy/Containerfile, and push it where the cluster can pull it.
image: concordance
imagePullSecrets: []

# The Secret that holds the hub's kit. By default it has the release's name.
kitSecret: ""

# As `link_listen` and `http_listen` in the kit's hub.toml.
ports:
  link: 7400
  https: 7443

service:
  # The hub's name in the consortium must lead to this. Links are mutual TLS, so nothing may end it.
  type: LoadBalancer
  annotations: {}

# For `data_dir`. It outlasts the release.
storage:
  size: 100Gi
  className: ""

# A limit on processor time would pause the hub in the middle of questions.
resources:
  requests: {cpu: "2", memory: 4Gi}

# Such as OTEL_TRACES_SAMPLER, for a hub.toml with `spans_to`.
env: []

nodeSelector: {}
tolerations: []
affinity: {}
