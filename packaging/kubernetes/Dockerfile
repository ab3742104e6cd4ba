# Build it in the unpacked release archive: docker build -f kubernetes/Dockerfile -t lhstore .
FROM debian:13-slim
COPY runtime /opt/lhstore/runtime
COPY lib /opt/lhstore/lib
COPY bin /opt/lhstore/bin
RUN useradd --uid 7400 --user-group --create-home --home-dir /var/lib/lhstore lhstore
ENV PATH=/opt/lhstore/bin:$PATH
USER 7400:7400
EXPOSE 7400 7401
ENTRYPOINT ["lhstore"]
