"""An empty value must unset an option, so that a source can go from SASL to certificates and keep its offsets."""

from rig import expect, until
from scenes.secure_kafka import SecureKafka


def check(cluster, names_its_mechanism):
    kafka = SecureKafka(cluster)
    cluster.found()
    kafka.create("pay")
    kafka.set_password("ann", "made-up")
    kafka.certify("ann", "ca")
    for user in "ann", "CN=ann":
        kafka.allow(user, "READ", "TOPIC", "pay")
    mechanism = ", sasl_mechanism = '{}'" * names_its_mechanism
    cluster.must(
        "CREATE TABLE pay (id INT)",
        f"CREATE SOURCE s INTO pay WITH (topic = 'pay', {kafka.login('ann', 'made-up')}{mechanism.format('scram-sha-512')})",
    )
    answer = cluster.insist(
        f"""ALTER SOURCE s SET (brokers = '{cluster.address(15)}', ssl_certificate = '{kafka.pem("ann.crt")}',
            ssl_key = '{kafka.pem("ann.key")}', sasl_username = '', sasl_password = ''{mechanism.format("")})"""
    )
    expect(not answer.error, answer)
    kafka.send("pay", 1, {"id": 1})
    assert until(lambda: cluster.must("SELECT * FROM pay"), 60)


def test(cluster):
    check(cluster, True)


def test_control(cluster):
    check(cluster, False)
