# Build the tarball first: bin/mvn -Dquick -Pdistribution package
FROM eclipse-temurin:25-jre AS unpack
COPY roost-cli/target/roost-*.tar.gz /roost.tar.gz
RUN mkdir /opt/roost && tar -xzf /roost.tar.gz -C /opt/roost --strip-components=1 --no-same-owner

FROM eclipse-temurin:25-jre
COPY --from=unpack /opt/roost /opt/roost
ENV PATH=/opt/roost/bin:$PATH XDG_CACHE_HOME=/tmp
RUN roost create-aot-cache
USER 65532:65532
# The writer buffers large request bodies here.
VOLUME /tmp
EXPOSE 7400 7399
ENTRYPOINT ["roost"]
