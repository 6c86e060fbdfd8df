"""Lets a follower of a feed omit the picks that a recovery repeats."""

from array import array

_REMEMBERED_PICK_COUNT = 1_000_000


class RecentPicks:
    """Holds 8 bytes for each pick. Only a possible repeat, which is rare, searches them."""

    def __init__(self) -> None:
        self._task_hashes = array("q")

    def try_add_pick(self, task_id: str | None, is_possible_repeat: bool) -> bool:
        """Returns False for a possible repeat whose task was added before."""
        if is_possible_repeat and hash(task_id) in self._task_hashes:
            return False
        self._task_hashes.append(hash(task_id))
        if len(self._task_hashes) == 2 * _REMEMBERED_PICK_COUNT:
            del self._task_hashes[:_REMEMBERED_PICK_COUNT]
        return True
