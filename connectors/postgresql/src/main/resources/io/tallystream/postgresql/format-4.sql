-- Every confirmation is a lease, because a server cannot know that it has no copy.

ALTER TABLE shards ALTER lease_end_time SET DEFAULT '-infinity';
UPDATE shards SET identity = regexp_replace(identity, '^format=3 ', 'format=4 '), lease_end_time = DEFAULT;
