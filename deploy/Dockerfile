# The context is an unpacked release archive; see docs/containers.md.
#   docker build --file deploy/Dockerfile --tag tallystream:0.5.0 .
FROM eclipse-temurin:17-jre

COPY bin /opt/tallystream/bin
COPY lib /opt/tallystream/lib
ENV PATH=/opt/tallystream/bin:$PATH

RUN tally --create-class-archive \
  && useradd --uid 10001 --user-group --no-create-home tallystream \
  && install --directory --owner tallystream --group tallystream --mode 0700 /var/lib/tallystream

USER 10001:10001
VOLUME /var/lib/tallystream
ENTRYPOINT ["tally"]
CMD ["--help"]
