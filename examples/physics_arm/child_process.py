"""Runs a function in a new interpreter, connected by a pipe."""

import multiprocessing
import os
from collections.abc import Callable


class ChildProcess:
    def __init__(self, function: Callable[..., None], *arguments: object) -> None:
        """Calls function(connection, *arguments), with the other end of self.connection."""
        context = multiprocessing.get_context("spawn")
        self.connection, child_connection = context.Pipe()
        self.process = context.Process(target=function, args=(child_connection, *arguments),
                                       daemon=True)
        self.process.start()
        child_connection.close()

    def send_signal(self, signal_number: int) -> None:
        assert self.process.pid is not None
        os.kill(self.process.pid, signal_number)

    def close(self) -> None:
        self.process.kill()
        self.process.join()
        self.connection.close()
