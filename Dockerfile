# docker build --tag pacelog .
FROM golang:1.26 AS build
WORKDIR /src
# go.mod alone selects the versions that are shipped.
ENV GOWORK=off CGO_ENABLED=0
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN packaging/build-image-root /image

FROM scratch
# The authorities are for the HTTPS request of --oauth-jwks.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /image/usr /usr
COPY --from=build --chown=65532:65532 /image/var /var
ENV PATH=/usr/bin
USER 65532:65532
EXPOSE 9092 9380 9480
ENTRYPOINT ["pacelog"]
CMD ["serve", "--data-dir", "/var/lib/pacelog"]
