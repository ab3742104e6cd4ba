-- k is the row, a zero byte and the column. A score has an empty body.
create table pages    (k bytea primary key, version bigint not null, body bytea not null) with (fillfactor = 70);
create table links    (k bytea primary key, version bigint not null, body bytea not null) with (fillfactor = 70);
create table policies (k bytea primary key, version bigint not null, body bytea not null) with (fillfactor = 70);
create table scores   (k bytea primary key, version bigint not null, body bytea not null) with (fillfactor = 70);

-- Compress pages in place rather than move them to a second table.
alter table pages alter body set storage main;

-- A whole crawl transaction in one round trip. It returns what it read, for the client to check.
create function visit(
    page bytea, policy bytea, score bytea, new_page bytea,
    link1 bytea, anchor1 bytea, link2 bytea, anchor2 bytea, link3 bytea, anchor3 bytea, new_policy bytea,
    out page_version bigint, out page_body bytea,
    out policy_version bigint, out policy_body bytea,
    out score_value bigint)
language plpgsql as $$
begin
    -- The likeliest conflict comes first, so that a loser has done no work.
    insert into scores as s values (score, 1, '')
        on conflict (k) do update set version = s.version + 1
        returning old.version into score_value;

    insert into pages as p values (page, 1, new_page)
        on conflict (k) do update set version = p.version + 1, body = excluded.body
        returning old.version, old.body into page_version, page_body;

    insert into links
        values (link1, coalesce(page_version, 0) + 1, anchor1),
               (link2, coalesce(page_version, 0) + 1, anchor2),
               (link3, coalesce(page_version, 0) + 1, anchor3)
        on conflict (k) do update set version = excluded.version, body = excluded.body;

    if new_policy is null then
        select version, body into policy_version, policy_body from policies where k = policy;
    else
        update policies set version = version + 1, body = new_policy where k = policy
            returning old.version, old.body into policy_version, policy_body;
    end if;
end $$;
