# An openpi task ran under a prompt that it did not give

- **Found by:** independent tester (a model), leads.
- **Symptom:** a task with a numeric prompt ran under the configured prompt, and one with an empty prompt under
  none.
- **Cause:** `select_prompt` treated other types as absent, and an empty string as present.
- **Fix:** a prompt that is neither a string nor null refuses the input. An empty one counts as absent.
- **Tests:** `OpenpiCodecTest.RefusesAPromptOfAnotherTypeAndReplacesAnEmptyOne` failed without the fix. The case is
  `tests/cases/leads/openpi_prompt_value_ignored.py`.
- **Cost:** clients must send prompts as strings.
