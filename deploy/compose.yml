# Copy it beside the kit, hub/ or node/. See "Run as a service" in docs/operator.md.
x-common: &common
  image: concordance
  pull_policy: never
  user: ${CONCORDANCE_USER:?set it to the number of the user who owns the kit}
  init: true
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  # SIGTERM starts a drain. Leave it time to finish the questions in flight.
  stop_grace_period: 90s

services:
  hub:
    <<: *common
    profiles: [hub]
    command: [hub, run, /kit/hub.toml, --log-json]
    volumes: ["./hub:/kit:ro", "./hub/data:/kit/data"]
    network_mode: host # it listens where hub.toml says, and must see each caller's own address
    ulimits: {nofile: 65536}
    restart: unless-stopped
  node:
    <<: *common
    profiles: [node]
    command: [node, run, /kit/node.toml, --log-json]
    volumes: ["./node:/kit:ro", "./node/data:/kit/data", "./node/identity:/kit/identity"]
    restart: unless-stopped
  # For `node init`, `node index` and the like, which write the file of exclusions in the kit.
  tools:
    <<: *common
    profiles: [tools]
    command: [node, index, /kit/node.toml, /export]
    healthcheck: {disable: true}
    volumes: ["./node:/kit", "./export:/export:ro"]
