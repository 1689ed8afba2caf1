# `segments.chat` raised TypeError at a cut

**How it showed.** Going on by text, with `continue_final_message` and a last message whose content is a list of parts. Suspected by a tester of the engines.

**Cause.** It added a string to the list.

**Fix.** The text so far joins the last part.

**Test.** `test_a_final_message_of_parts_goes_on_in_its_last_part`.

**Cost.** None.

**Trying to break it.** A tester of the engines read the change, and ran nothing against it.
