# Build from an unpacked package: docker build -f deploy/Dockerfile -t starling:0.6.0 .
FROM eclipse-temurin:25-jre

COPY bin /opt/starling/bin
COPY jvm /opt/starling/jvm
COPY lib /opt/starling/lib
RUN install -d -o 10001 -g 10001 /var/lib/starling

ENV PATH=/opt/starling/bin:$PATH
USER 10001:10001
VOLUME /var/lib/starling
# Clients, then other nodes.
EXPOSE 7000 7100
ENTRYPOINT ["starling"]
CMD ["--help"]
