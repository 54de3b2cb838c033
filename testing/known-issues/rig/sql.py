"""Sessions whose failures are values, and which never wait for ever."""

from dataclasses import dataclass, field

import psycopg2

from rig import spawn

LOST, SILENT = "lost", "silent"


@dataclass
class Answer:
    """Rows and a tag, or else a SQLSTATE, LOST or SILENT."""

    rows: list = field(default_factory=list)
    tag: str = ""
    error: str = ""
    message: str = ""

    @property
    def is_of_a_fault(self):
        return self.error in ("53000", "53200", "57P03", "40003", LOST)

    @property
    def is_in_doubt(self):
        return self.error in ("40003", LOST)

    def __repr__(self):
        return (f"{self.error} {' '.join(self.message.split())}" if self.error else str(self.rows or self.tag))[:240]


class Session:
    """A connection in autocommit. If it was refused, each statement gives that refusal."""

    def __init__(self, **login):
        self.link, self.refusal = None, None
        try:
            self.link = psycopg2.connect(host="127.0.0.1", connect_timeout=20, **login)
            self.link.autocommit = True
        except psycopg2.Error as error:
            self.refusal = Answer(error=LOST, message=str(error))

    def ask(self, text, values=None, seconds=60):
        return self._answer(lambda cursor: cursor.execute(text, values), seconds)

    def copy(self, text, file, seconds=60):
        return self._answer(lambda cursor: cursor.copy_expert(text, file, 1 << 16), seconds)

    def must(self, *texts):
        """Runs statements of the set-up, and gives the rows of the last."""
        for text in texts:
            answer = self.ask(text)
            assert not answer.error, f"`{text[:100]}` gave {answer}"
        return answer.rows

    def close(self):
        # Closing waits for a statement that is still unanswered.
        if self.link:
            spawn(self.link.close)

    def _answer(self, send, seconds):
        def run():
            try:
                cursor = self.link.cursor()
                send(cursor)
                return Answer(cursor.fetchall() if cursor.description else [], cursor.statusmessage)
            except psycopg2.Error as error:
                return Answer(error=error.pgcode or LOST, message=str(error))

        try:
            return self.refusal or spawn(run).result(seconds)
        except TimeoutError:
            spawn(self.link.cancel)
            return Answer(error=SILENT, message=f"no answer in {seconds} s")
