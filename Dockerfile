# The build uses cgo, so the final image needs the same Debian release's C library.
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_ENABLED=1 go build -trimpath -ldflags "-X main.releaseVersion=${VERSION}" -o /out/driftproof ./cmd/driftproof \
    && mkdir /out/data

FROM gcr.io/distroless/base-debian12:nonroot
COPY --from=build /out/driftproof /usr/local/bin/driftproof
COPY --from=build --chown=65532:65532 /out/data /data
ENV DRIFTPROOF_NODE_DATA_DIR=/data DRIFTPROOF_NODE_LISTEN=0.0.0.0:7400
VOLUME /data
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/driftproof"]
CMD ["node"]
