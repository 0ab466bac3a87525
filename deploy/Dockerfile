# From the repository's root: docker build -f deploy/Dockerfile -t keelson .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/keelson ./cmd/keelson && mkdir /out/data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/keelson /usr/local/bin/keelson
COPY --from=build --chown=65532:65532 /out/data /var/lib/keelson
USER 65532:65532
ENV KEELSON_DATA=/var/lib/keelson/node KEELSON_LISTEN=:7401
EXPOSE 7401
ENTRYPOINT ["/usr/local/bin/keelson"]
CMD ["serve"]
