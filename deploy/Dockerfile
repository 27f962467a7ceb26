# Build from the root of the repository: docker build -f deploy/Dockerfile -t fedsearch .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -o /fedsearch \
    -ldflags "-s -w -X github.com/fedsearch/fedsearch/internal/cli.version=${VERSION}" ./cmd/fedsearch

# The base image adds CA certificates, time zones and a user that is not root.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /fedsearch /usr/local/bin/fedsearch
EXPOSE 8080
ENTRYPOINT ["/usr/local/bin/fedsearch"]
CMD ["serve", "--config", "/etc/fedsearch/fedsearch.yaml", "--listen", "0.0.0.0:8080"]
