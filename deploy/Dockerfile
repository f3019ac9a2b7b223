# Build from an unpacked package: docker build -f deploy/Dockerfile -t starling:0.9.0 .
# For a new cluster, start its nodes, and then run the image once with `init`.
FROM eclipse-temurin:25-jre

COPY bin /opt/starling/bin
COPY jvm /opt/starling/jvm
COPY lib /opt/starling/lib
RUN install -d -o 10001 -g 10001 /var/lib/starling /var/lib/starling-notes

ENV PATH=/opt/starling/bin:$PATH
ENV XDG_STATE_HOME=/var/lib/starling-notes
USER 10001:10001
# The second is for the notes by which a node notices that the first was rolled back or swapped.
# Give a container that does not keep it STARLING_CLUSTER_ID, or it will not start on a used folder.
VOLUME /var/lib/starling /var/lib/starling-notes
# Clients, then other nodes.
EXPOSE 7000 7100
ENTRYPOINT ["starling"]
CMD ["--help"]
