# Three nodes on one host, with TLS and a password, to try Trefoil out.
#
#     docker compose -f deploy/compose.yaml build
#     docker compose -f deploy/compose.yaml run --rm db1 init    # only the first time
#     docker compose -f deploy/compose.yaml up --detach
#     docker compose -f deploy/compose.yaml run --rm client status --wait
#     docker compose -f deploy/compose.yaml run --rm client sql
#
# All the containers share one volume of certificates, the authority's key included. On separate
# hosts, give each only its own folder, as docs/security.md does.

x-node: &node
  image: trefoil
  pull_policy: never
  init: true
  restart: unless-stopped
  stop_grace_period: 1m
  depends_on:
    certs:
      condition: service_completed_successfully
  environment:
    TREFOIL_LISTEN: 0.0.0.0
    TREFOIL_JOIN: db1:5435,db2:5435,db3:5435

services:
  certs:
    image: trefoil
    build: ..
    entrypoint: [sh, -c]
    command:
      - test -e /certs/ca.crt || trefoil certs create --dir /certs db1,localhost,127.0.0.1 db2 db3
    volumes: [certs:/certs]

  db1:
    <<: *node
    command: node --id 1 --advertise db1 --tls-dir /certs/hosts/db1
    volumes: [db1:/var/lib/trefoil, certs:/certs:ro]
    ports: ["127.0.0.1:5432-5434:5432-5434"]
  db2:
    <<: *node
    command: node --id 2 --advertise db2 --tls-dir /certs/hosts/db2
    volumes: [db2:/var/lib/trefoil, certs:/certs:ro]
  db3:
    <<: *node
    command: node --id 3 --advertise db3 --tls-dir /certs/hosts/db3
    volumes: [db3:/var/lib/trefoil, certs:/certs:ro]

  # Any of Trefoil's commands, logged in with the first password.
  client:
    image: trefoil
    pull_policy: never
    profiles: [client]
    entrypoint: [sh, -c, 'PGPASSWORD=$$(cat /certs/first-password) exec trefoil "$$@"', sh]
    environment:
      TREFOIL_URL: postgres://trefoil@db1:5432/trefoil
      PGSSLMODE: verify-full
      PGSSLROOTCERT: /certs/ca.crt
    volumes: [certs:/certs:ro]

volumes:
  certs:
  db1:
  db2:
  db3:
