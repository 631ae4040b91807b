# One Trefoil node. deploy/compose.yaml runs three.
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked && strip target/release/trefoil

FROM debian:bookworm-slim
# The authorities' certificates are for backups to an object store.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/release/trefoil /usr/local/bin/
RUN useradd --system --uid 999 trefoil && install -d -o trefoil -m 700 /var/lib/trefoil /certs
USER trefoil
ENV TREFOIL_DATA_DIR=/var/lib/trefoil/data
# PostgreSQL, HTTP, Flight SQL and peers.
EXPOSE 5432 5433 5434 5435
ENTRYPOINT ["trefoil"]
CMD ["--help"]
