"""A deterministic event loop with a simulated clock. Its tasks are generators."""

import heapq
import itertools


class Future:
    __slots__ = ("callbacks", "is_done", "result")

    def __init__(self):
        self.is_done, self.result, self.callbacks = False, None, []

    def set_result(self, result=None):
        """Only the first result counts. Setting that of a running task cancels the task."""
        if not self.is_done:
            self.is_done, self.result = True, result
            for callback in self.callbacks:
                callback(result)


class EventLoop:
    def __init__(self):
        self.now, self.event_count = 0.0, 0
        self._queue, self._counter = [], itertools.count()

    def call_later(self, seconds, function, argument=None):
        heapq.heappush(self._queue, (self.now + seconds, next(self._counter), function, argument))

    def start_task(self, generator, task=None):
        """`generator` yields the seconds to sleep, or a `Future` whose result it needs."""
        task = task or Future()

        def resume_task(value):
            if task.is_done:
                return generator.close()
            try:
                awaited = generator.send(value)
            except StopIteration as stop:
                return task.set_result(stop.value)
            if type(awaited) is not Future:
                self.call_later(awaited, resume_task)
            elif awaited.is_done:
                resume_task(awaited.result)
            else:
                awaited.callbacks.append(resume_task)

        resume_task(None)
        return task

    def run_next_event(self):
        self.now, _, function, argument = heapq.heappop(self._queue)
        self.event_count += 1
        function(argument)
