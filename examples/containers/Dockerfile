# Build it in an unpacked package: docker build -t dunlin:0.9.0 -f examples/containers/Dockerfile .
FROM eclipse-temurin:25-jdk

RUN useradd --uid 10001 --no-create-home dunlin \
    && install -d -o dunlin -g dunlin /var/lib/dunlin /etc/dunlin
COPY bin /opt/dunlin/bin
COPY lib /opt/dunlin/lib
ENV PATH=/opt/dunlin/bin:$PATH
ENV DUNLIN_CACHE=/var/lib/dunlin/cache

USER 10001
VOLUME /var/lib/dunlin
EXPOSE 6432
ENTRYPOINT ["dunlin"]
