"""A broker with ACLs. Beside its plain port (+ 10, an administrator's), it has SASL over TLS (+ 14), mutual TLS (+ 15) and plain SASL (+ 16)."""

import subprocess

from confluent_kafka import admin
from rig.jvm import java
from rig.kafka import Kafka


class SecureKafka(Kafka):
    def __init__(self, cluster, more=""):
        self.cluster, self.address, folder = cluster, cluster.address(10), cluster.folder
        self.authority("ca")
        self.certify("broker", "ca")
        (folder / "broker.pem").write_text(self.pem("broker.key") + self.pem("broker.crt"))
        self.settings = folder / "broker.properties"
        scram = "scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;"
        self.settings.write_text(f"""
            process.roles=broker,controller
            node.id=0
            listeners=PLAINTEXT://{self.address},CONTROLLER://{cluster.address(11)},SASL_SSL://{cluster.address(14)},SSL://{cluster.address(15)},SASL_PLAINTEXT://{cluster.address(16)}
            controller.listener.names=CONTROLLER
            listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL,SASL_PLAINTEXT:SASL_PLAINTEXT
            controller.quorum.voters=0@{cluster.address(11)}
            log.dirs={folder}/broker
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            log.segment.delete.delay.ms=1000
            log.cleaner.backoff.ms=500
            log.cleaner.dedupe.buffer.size=8000000
            log.index.size.max.bytes=1000000
            ssl.keystore.type=PEM
            ssl.keystore.location={folder}/broker.pem
            ssl.truststore.type=PEM
            ssl.truststore.location={folder}/ca.crt
            listener.name.ssl.ssl.client.auth=required
            sasl.enabled.mechanisms=SCRAM-SHA-512
            listener.name.sasl_ssl.{scram}
            listener.name.sasl_plaintext.{scram}
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            super.users=User:ANONYMOUS
            {more}
        """)
        make = java(cluster, "kafka.tools.StorageTool", "format", "-t", "A" * 21 + "Q", "-c", self.settings)
        subprocess.run(make, check=True)
        self.start()
        self.client = {"bootstrap.servers": self.address, "log_level": 0}
        self.admin = admin.AdminClient(self.client)

    def start(self):
        self.process = self.cluster.launch(java(self.cluster, "kafka.Kafka", self.settings))

    def pem(self, name):
        return (self.cluster.folder / name).read_text()

    def authority(self, name, *more):
        words = f"openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN={name} -keyout {name}.key -out {name}.crt"
        subprocess.run([*words.split(), *more], cwd=self.cluster.folder, check=True, capture_output=True)

    def certify(self, name, by):
        self.authority(name, "-CA", f"{by}.crt", "-CAkey", f"{by}.key", "-addext", "subjectAltName=IP:127.0.0.1")

    def set_password(self, user, password):
        how = admin.ScramCredentialInfo(admin.ScramMechanism.SCRAM_SHA_512, 4096)
        change = admin.UserScramCredentialUpsertion(user, how, password.encode())
        self.admin.alter_user_scram_credentials([change])[user].result()

    def allow(self, user, operation, kind, name):
        rule = admin.AclBinding(kind, name, "PREFIXED", f"User:{user}", "*", operation, "ALLOW")
        self.admin.create_acls([rule])[rule].result()

    def revoke(self, user, operation, kind, name):
        rule = admin.AclBindingFilter(kind, name, "PREFIXED", f"User:{user}", "*", operation, "ALLOW")
        self.admin.delete_acls([rule])[rule].result()

    def login(self, user, password):
        password = password.replace("'", "''")
        return f"brokers = '{self.cluster.address(14)}', ssl_ca = '{self.pem('ca.crt')}', sasl_username = '{user}', sasl_password = '{password}'"
